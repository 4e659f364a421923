# Give this account the rights of deploy/policies/compactor.json, by your cloud's workload identity.
apiVersion: v1
kind: ServiceAccount
metadata:
  name: tidemark-compactor
automountServiceAccountToken: false
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: tidemark-compactor
spec:
  # One works, and one stands by.
  replicas: 2
  strategy:
    rollingUpdate: { maxSurge: 1, maxUnavailable: 0 }
  selector:
    matchLabels: { app: tidemark-compactor }
  template:
    metadata:
      labels: { app: tidemark-compactor }
    spec:
      serviceAccountName: tidemark-compactor
      # Kubernetes would otherwise set variables that start with TIDEMARK_.
      enableServiceLinks: false
      terminationGracePeriodSeconds: 30
      topologySpreadConstraints:
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: { app: tidemark-compactor }
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        seccompProfile: { type: RuntimeDefault }
      containers:
        - name: compactor
          image: tidemark
          args: [compactor]
          envFrom:
            - configMapRef: { name: tidemark }
            - secretRef: { name: tidemark-compactor-keys, optional: true }
          env:
            - name: TIDEMARK_NAME
              valueFrom:
                fieldRef: { fieldPath: metadata.name }
          ports:
            - { name: http, containerPort: 7400 }
          # This does not depend on the bucket, so an outage restarts nothing.
          livenessProbe:
            httpGet: { port: http, path: /healthz }
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: { port: http, path: /readyz }
            periodSeconds: 2
            timeoutSeconds: 2
          resources:
            requests: { cpu: 2, memory: 4Gi }
            limits: { memory: 4Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: data, mountPath: /data }
            - { name: secrets, mountPath: /etc/tidemark, readOnly: true }
      volumes:
        - name: data
          emptyDir: {}
        - name: secrets
          secret: { secretName: tidemark-tokens }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: tidemark-compactor
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app: tidemark-compactor }
