# The promise check with seven members, again
