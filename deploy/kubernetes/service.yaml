apiVersion: v1
kind: Service
metadata:
  name: cellfleet
spec:
  selector:
    app.kubernetes.io/name: cellfleet
  ports:
    - name: cell
      port: 8080
      targetPort: cell
