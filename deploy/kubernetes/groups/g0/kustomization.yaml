apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources:
  - ../../group
nameSuffix: -g0
labels:
  - pairs: {waybill/group: g0}
    includeSelectors: true
