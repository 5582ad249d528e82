# Work moves first
