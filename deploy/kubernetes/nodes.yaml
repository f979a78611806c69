# Gives each node a name, such as waybill-g0-0.waybill-nodes.
apiVersion: v1
kind: Service
metadata:
  name: waybill-nodes
spec:
  clusterIP: None
  # A node becomes ready only after its peers have found it.
  publishNotReadyAddresses: true
  selector:
    app.kubernetes.io/name: waybill
    app.kubernetes.io/component: node
  ports:
    - {name: links, port: 7400}
    - {name: https, port: 7401}
