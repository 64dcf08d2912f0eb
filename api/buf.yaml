version: v2
modules:
  - path: .
    excludes: [third_party]
  # Unmodified copies from github.com/googleapis/googleapis (Apache License 2.0).
  - path: third_party
