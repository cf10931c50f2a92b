# Pulses in place of pings
