# The fixed cost of a query phase
