apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources:
  - ../../group
nameSuffix: -g1
labels:
  - pairs: {waybill/group: g1}
    includeSelectors: true
