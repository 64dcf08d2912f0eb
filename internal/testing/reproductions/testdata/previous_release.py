"""Builds earlier releases from the history of the repository in KALDEN_SOURCE. As a program, it builds all that the scripts use."""
import os, subprocess, tempfile

# PREVIOUS_COMMIT is the only release that can run beside this one, and PREVIOUS_VERSION is its cluster version.
PREVIOUS_COMMIT, PREVIOUS_VERSION = "d6ad2008", 5


def build_previous_binary():
    return build_release(PREVIOUS_COMMIT)


def build_release(commit):
    """Returns the path of the binary of commit, which is kept in the repository's directory bin."""
    output_directory = os.environ["KALDEN_SOURCE"] + "/bin"
    path = f"{output_directory}/kalden-{commit}"
    if not os.path.exists(path):
        os.makedirs(output_directory, exist_ok=True)
        # The rename is atomic, so a concurrent script never runs a partial file.
        with tempfile.TemporaryDirectory(prefix=".", dir=output_directory) as source_directory:
            archive = subprocess.check_output(["git", "-C", os.environ["KALDEN_SOURCE"], "archive", commit])
            subprocess.run(["tar", "-x", "-C", source_directory], input=archive, check=True)
            subprocess.run(["go", "build", "-C", source_directory, "-buildvcs=false", "./cmd/kalden"], check=True)
            os.rename(source_directory + "/kalden", path)
    return path


if __name__ == "__main__":
    for commit in ("bfd9a3f", "0ed8e51", "9867983", "b2df62df", PREVIOUS_COMMIT):
        build_release(commit)
