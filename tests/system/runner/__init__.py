"""`./run test`: every check of the project, in order, and one line to sum them up."""
