# Cheap returns
