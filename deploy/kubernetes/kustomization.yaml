# One region's part of a database. docs/deploying.md says what to change.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization

resources:
  - replica.yaml
  # Only in the bucket's region.
  - compactor.yaml

images:
  - name: tidemark
    newName: REPOSITORY/tidemark
    newTag: 0.1.0

configMapGenerator:
  # Every flag can be set here, as TIDEMARK_<FLAG>.
  - name: tidemark
    literals:
      - TIDEMARK_BUCKET=s3://BUCKET/PREFIX
      - TIDEMARK_REGION=us-east
      - TIDEMARK_TOKEN_FILE=/etc/tidemark/tokens
      - AWS_REGION=us-east-1
