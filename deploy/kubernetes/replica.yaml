# Give this account the rights of deploy/policies/replica.json, by your cloud's workload identity.
apiVersion: v1
kind: ServiceAccount
metadata:
  name: tidemark-replica
automountServiceAccountToken: false
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: tidemark-replica
spec:
  # A replica's disk is only a cache, so it needs no StatefulSet.
  replicas: 3
  strategy:
    rollingUpdate: { maxSurge: 1, maxUnavailable: 0 }
  selector:
    matchLabels: { app: tidemark-replica }
  template:
    metadata:
      labels: { app: tidemark-replica }
    spec:
      serviceAccountName: tidemark-replica
      # Kubernetes would otherwise set variables that start with TIDEMARK_.
      enableServiceLinks: false
      terminationGracePeriodSeconds: 30
      topologySpreadConstraints:
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: { app: tidemark-replica }
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        seccompProfile: { type: RuntimeDefault }
      containers:
        - name: replica
          image: tidemark
          args: [replica]
          envFrom:
            - configMapRef: { name: tidemark }
            - secretRef: { name: tidemark-replica-keys, optional: true }
          env:
            - name: TIDEMARK_NAME
              valueFrom:
                fieldRef: { fieldPath: metadata.name }
            - { name: TIDEMARK_MEMORY, value: 256MiB }
            - { name: TIDEMARK_DISK, value: 20GiB }
          ports:
            - { name: http, containerPort: 7400 }
          # A new pod gets no traffic until it takes writes.
          startupProbe:
            httpGet: { port: http, path: /readyz }
            periodSeconds: 1
            failureThreshold: 3600
          # This does not depend on the bucket, so an outage restarts nothing.
          livenessProbe:
            httpGet: { port: http, path: /healthz }
            timeoutSeconds: 5
            failureThreshold: 6
          # With plain /readyz, an outage of the bucket would leave the service with no pod to read from.
          readinessProbe:
            httpGet: { port: http, path: "/readyz?for=reads" }
            periodSeconds: 2
            timeoutSeconds: 2
          # There is no limit on CPU, so that a busy replica can use the node's idle cores.
          resources:
            requests: { cpu: 250m, memory: 1Gi }
            limits: { memory: 1Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: data, mountPath: /data }
            - { name: secrets, mountPath: /etc/tidemark, readOnly: true }
      volumes:
        - name: data
          emptyDir: { sizeLimit: 24Gi }
        - name: secrets
          secret: { secretName: tidemark-tokens }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: tidemark-replica
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app: tidemark-replica }
---
apiVersion: v1
kind: Service
metadata:
  name: tidemark
spec:
  selector: { app: tidemark-replica }
  # A client stays with one replica, which is the home of its keys and shows its writes first.
  sessionAffinity: ClientIP
  ports:
    - { name: http, port: 7400, targetPort: http }
