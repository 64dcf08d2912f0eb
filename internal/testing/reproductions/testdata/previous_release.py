"""Builds the previous release from the history of the repository in KALDEN_SOURCE."""
import atexit, os, shutil, subprocess, tempfile


def build_previous_binary():
    """Returns the path of the binary, which is deleted when the script exits."""
    source_directory = tempfile.mkdtemp()
    atexit.register(shutil.rmtree, source_directory)
    archive = subprocess.check_output(["git", "-C", os.environ["KALDEN_SOURCE"], "archive", "9867983"])
    subprocess.run(["tar", "-x", "-C", source_directory], input=archive, check=True)
    # With -trimpath, the build cache applies although each script has another directory.
    subprocess.run(["go", "build", "-C", source_directory, "-trimpath", "./cmd/kalden"], check=True)
    return source_directory + "/kalden"
