# Gateways
