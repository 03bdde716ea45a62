# An evicted pod's replacement becomes ready when the rollout gate opens, so the gate paces evictions.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: cellfleet
spec:
  maxUnavailable: 1
  selector:
    matchLabels:
      app.kubernetes.io/name: cellfleet
