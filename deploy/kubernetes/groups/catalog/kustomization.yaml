apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources:
  - ../../group
nameSuffix: -catalog
labels:
  - pairs: {waybill/group: catalog}
    includeSelectors: true
