# The tools that ./run-tests installs into target/test-tools if micromamba is on PATH. The linters are pinned, because
# each release adds findings.
channels:
  - conda-forge
dependencies:
  - python=3.13
  - h5py
  - hdf5plugin
  - mypy=1.20
  - numpy
  - pandas
  - pip
  - pyarrow
  - pytest
  - ruff=0.16
  - setuptools>=70.1
  - urllib3
  - seaweedfs
