# A catalog, two groups and three routers. docs/start/installing.md says how to form the cluster.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: waybill
resources:
  - nodes.yaml
  - routers.yaml
  - groups/catalog
  - groups/g0
  - groups/g1
# Where the namespace's policy forbids a hostPath:
# patches:
#   - {path: marks-in-pods.yaml, target: {kind: StatefulSet}}
images:
  - name: waybill
    # Where you pushed the image.
    newName: registry.example.com/waybill
    newTag: 0.6.0
configMapGenerator:
  - name: waybill
    literals:
      - WAYBILL_CLUSTER=waybill
      - WAYBILL_HTTP=0.0.0.0:7401
      - WAYBILL_SET=secrets_dir=/etc/waybill/secrets,tls=true,auth=true,log_format=json,cache_mib=6144
