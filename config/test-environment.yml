# The tools that ./run-tests installs into target/test-tools if micromamba is on PATH. The linters are pinned, because
# each release adds findings. So are hdf5 and pyarrow, because the solver can otherwise search their builds for minutes.
channels:
  - conda-forge
dependencies:
  - python=3.13
  - h5py
  - hdf5=1.14
  - hdf5plugin
  - mypy=1.20
  - numpy
  - pandas
  - pip
  - polars
  - pyarrow=25.0
  - pytest
  - ruff=0.16
  - setuptools>=70.1
  - urllib3
  - seaweedfs
