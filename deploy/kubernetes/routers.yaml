# Drivers connect here, with loadBalanced=true.
apiVersion: v1
kind: Service
metadata:
  name: waybill
spec:
  selector:
    app.kubernetes.io/name: waybill
    app.kubernetes.io/component: router
  ports:
    - {name: mongodb, port: 27017}
    - {name: https, port: 7401}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: waybill-router
spec:
  replicas: 3
  strategy:
    rollingUpdate: {maxUnavailable: 0, maxSurge: 1}
  selector:
    matchLabels:
      app.kubernetes.io/name: waybill
      app.kubernetes.io/component: router
  template:
    metadata:
      labels:
        app.kubernetes.io/name: waybill
        app.kubernetes.io/component: router
    spec:
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          # Routers keep nothing, so those of a lost zone may as well run elsewhere.
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels:
              app.kubernetes.io/name: waybill
              app.kubernetes.io/component: router
      automountServiceAccountToken: false
      enableServiceLinks: false
      # Longer than `drain_s`.
      terminationGracePeriodSeconds: 30
      securityContext:
        runAsNonRoot: true
        fsGroup: 7400
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: router
          image: waybill
          command: [waybill, router]
          envFrom:
            - configMapRef: {name: waybill}
          env:
            - name: WAYBILL_CATALOG
              value: "waybill-catalog-0.waybill-nodes:7400,\
                      waybill-catalog-1.waybill-nodes:7400,\
                      waybill-catalog-2.waybill-nodes:7400"
            - {name: WAYBILL_LISTEN, value: "0.0.0.0:27017"}
            - name: WAYBILL_ADMIN_PASSWORD
              valueFrom: {secretKeyRef: {name: waybill-admin, key: password, optional: true}}
          ports:
            - {name: mongodb, containerPort: 27017}
            - {name: https, containerPort: 7401}
          livenessProbe:
            httpGet: {path: /health, port: https, scheme: HTTPS}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /ready, port: https, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 5
          # Room for the defaults of `query_memory_mib` and `client_buffers_mib`.
          resources:
            requests: {cpu: "2", memory: 4Gi}
            limits: {memory: 4Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: spill, mountPath: /tmp}
            - {name: secrets, mountPath: /etc/waybill/secrets, readOnly: true}
      volumes:
        # For sorts that do not fit in memory, up to `query_disk_mib`.
        - name: spill
          emptyDir: {sizeLimit: 10Gi}
        - name: secrets
          secret: {secretName: waybill-secrets, defaultMode: 0440}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: waybill-router
spec:
  maxUnavailable: 1
  selector:
    matchLabels:
      app.kubernetes.io/name: waybill
      app.kubernetes.io/component: router
