apiVersion: apps/v1
kind: Deployment
metadata:
  name: cellfleet
spec:
  replicas: 3
  strategy:
    # One old pod is terminated for each new pod that becomes ready, and so for each open gate.
    rollingUpdate:
      maxSurge: 1
      maxUnavailable: 0
  selector:
    matchLabels:
      app.kubernetes.io/name: cellfleet
  template:
    metadata:
      labels:
        app.kubernetes.io/name: cellfleet
      annotations:
        # The Cluster Autoscaler otherwise removes no host that runs a pod with an emptyDir volume.
        cluster-autoscaler.kubernetes.io/safe-to-evict-local-volumes: tmp
    spec:
      serviceAccountName: cellfleet
      # After SIGTERM a node drains and exits within 40 s.
      terminationGracePeriodSeconds: 45
      # The Service would otherwise set CELLFLEET_PORT, which cellfleet reads as a flag.
      enableServiceLinks: false
      # Prefers separate hosts, so that the loss of one takes few pods.
      topologySpreadConstraints:
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          matchLabelKeys: [pod-template-hash]
          labelSelector:
            matchLabels:
              app.kubernetes.io/name: cellfleet
      securityContext:
        runAsNonRoot: true
        seccompProfile:
          type: RuntimeDefault
      containers:
        - name: node
          image: cellfleet
          command: [/opt/cellfleet/bin/cellfleet, node]
          envFrom:
            - configMapRef:
                name: cellfleet
            # Holds the tokens that `cellfleet init` prints.
            - secretRef:
                name: cellfleet-tokens
          env:
            - name: CELLFLEET_NODE_ID
              valueFrom:
                fieldRef:
                  fieldPath: metadata.name
            - name: CELLFLEET_ADVERTISE_HOST
              valueFrom:
                fieldRef:
                  fieldPath: status.podIP
            # The hash differs in every rolling update, so drains move cells to new pods.
            - name: CELLFLEET_APP_VERSION
              valueFrom:
                fieldRef:
                  fieldPath: metadata.labels['pod-template-hash']
            # Serves while the pod is removed from the Service. Unlike a preStop sleep, this does not
            # delay the drain, which must close the gate before the next pod checks it.
            - name: CELLFLEET_SHUTDOWN_DELAY
              value: 10s
          ports:
            - name: cell
              containerPort: 8080
            - name: peer
              containerPort: 8180
            - name: admin
              containerPort: 8280
          startupProbe:
            httpGet:
              path: /livez
              port: admin
            periodSeconds: 1
            failureThreshold: 120
          readinessProbe:
            exec:
              command: [/opt/cellfleet/deploy/kubernetes/check-readiness]
            periodSeconds: 2
            timeoutSeconds: 15
            failureThreshold: 2
          # /livez does not depend on the bucket, so an outage of the bucket restarts no pod.
          livenessProbe:
            httpGet:
              path: /livez
              port: admin
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 6
          # There is no CPU limit, because throttling pauses the thread that renews the lease.
          resources:
            requests:
              cpu: "2"
              memory: 4Gi
            limits:
              memory: 4Gi
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities:
              drop: [ALL]
          volumeMounts:
            - name: tmp
              mountPath: /tmp
      volumes:
        # Holds the extracted TLS library and the state of the readiness probe.
        - name: tmp
          emptyDir: {}
