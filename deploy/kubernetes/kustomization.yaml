apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources:
  - deployment.yaml
  - disruption-budget.yaml
  - service-account.yaml
  - service.yaml
images:
  - name: cellfleet
    newName: registry.example.com/shop
    newTag: "1"
# CELLFLEET_<FLAG> sets any flag of `node`. A change here causes a rolling update.
configMapGenerator:
  - name: cellfleet
    literals:
      - AWS_REGION=us-east-1
      - CELLFLEET_BUCKET=s3://BUCKET/PREFIX
