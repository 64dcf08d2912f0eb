# The size, spread and repair of cold ranges
