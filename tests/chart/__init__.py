"""Runs the Helm chart's pods without Kubernetes."""
