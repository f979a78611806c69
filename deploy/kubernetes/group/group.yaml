apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: waybill
spec:
  # Always three. To grow the cluster, add groups.
  replicas: 3
  serviceName: waybill-nodes
  # No member is ready until the others have started. Updates still go one at a time.
  podManagementPolicy: Parallel
  selector:
    matchLabels:
      app.kubernetes.io/name: waybill
      app.kubernetes.io/component: node
  template:
    metadata:
      labels:
        app.kubernetes.io/name: waybill
        app.kubernetes.io/component: node
    spec:
      affinity:
        podAntiAffinity:
          # A member stays pending rather than share a zone with another of its group.
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: topology.kubernetes.io/zone
              labelSelector:
                matchLabels:
                  app.kubernetes.io/name: waybill
                  app.kubernetes.io/component: node
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 30
      securityContext:
        runAsNonRoot: true
        fsGroup: 7400
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: node
          image: waybill
          # --new-group makes a lost disk count as a new one, so it is given only while waybill-new-groups names this
          # group. That is looked up again at each start of the container.
          command:
            - sh
            - -c
            - |
              case ",$NEW_GROUPS," in *",$WAYBILL_GROUP,"*) set -- --new-group ;; esac
              exec waybill node --member "$((POD_INDEX + 1))" "$@"
          envFrom:
            - configMapRef: {name: waybill}
          env:
            - name: POD_INDEX
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}}
            - name: POD_NAMESPACE
              valueFrom: {fieldRef: {fieldPath: metadata.namespace}}
            - name: WAYBILL_GROUP
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['waybill/group']"}}
            # Kubernetes copies this label from the machine since 1.35. Without it, primaries are spread over machines alone.
            - name: WAYBILL_ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
            - name: WAYBILL_MACHINE
              valueFrom: {fieldRef: {fieldPath: spec.nodeName}}
            - name: NEW_GROUPS
              valueFrom: {configMapKeyRef: {name: waybill-new-groups, key: groups, optional: true}}
            - name: WAYBILL_MEMBERS
              value: "waybill-$(WAYBILL_GROUP)-0.waybill-nodes:7400,\
                      waybill-$(WAYBILL_GROUP)-1.waybill-nodes:7400,\
                      waybill-$(WAYBILL_GROUP)-2.waybill-nodes:7400"
            - {name: WAYBILL_LISTEN, value: "0.0.0.0:7400"}
            - {name: WAYBILL_DATA_DIR, value: /var/lib/waybill/data}
            - {name: WAYBILL_MARK_DIR, value: /run/waybill}
          ports:
            - {name: links, containerPort: 7400}
            - {name: https, containerPort: 7401}
          # A node that is opening its store or resyncing is alive, and not ready.
          livenessProbe:
            httpGet: {path: /health, port: https, scheme: HTTPS}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /ready, port: https, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 5
          resources:
            requests: {cpu: "1", memory: 10Gi}
            limits: {memory: 10Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/waybill}
            # Clusters in other namespaces may have the same name. The folder gets the mode of /dev/shm, which lets anyone write.
            - {name: mark, mountPath: /run/waybill, subPathExpr: waybill-$(POD_NAMESPACE)}
            - {name: secrets, mountPath: /etc/waybill/secrets, readOnly: true}
      volumes:
        # A tmpfs that survives the pod, and not the machine's reboot. A pod that finds no mark waits for both its peers.
        - name: mark
          hostPath: {path: /dev/shm, type: Directory}
        - name: secrets
          secret: {secretName: waybill-secrets, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
---
# An evicted member may come back on another machine, without its mark. It then needs both of its peers to rejoin.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: waybill
spec:
  maxUnavailable: 1
  selector:
    matchLabels:
      app.kubernetes.io/name: waybill
      app.kubernetes.io/component: node
