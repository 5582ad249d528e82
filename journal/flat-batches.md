# Flat batches

**Problem.** A message was 29 objects, and every later step paid a cache miss for each one that it went through.

**Decision.** A slice is one array and one flat object, and a batch one flat object.
