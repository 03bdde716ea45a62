# Bind this account to a role that has ../aws/iam-policy.json.
apiVersion: v1
kind: ServiceAccount
metadata:
  name: cellfleet
automountServiceAccountToken: false
