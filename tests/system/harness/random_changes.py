"""`python3 random_changes.py SEED COUNT` makes random changes below the working directory.

It uses so few names that renames, links and changes of a type often meet.
"""

import contextlib
import os
import random
import shutil
import sys


def make_change(generator: random.Random) -> None:
    path, other = (
        "/".join(generator.choices("abcd", k=generator.randint(1, 3))) for _ in range(2)
    )
    kind = generator.randrange(12)
    if kind < 3:
        os.makedirs(path)
    elif kind < 6:
        with open(path, "ab") as file:
            file.write(generator.randbytes(generator.choice([0, 10, 5000])))
    elif kind < 8:
        os.rename(path, other)
    elif kind == 8:
        os.link(path, other)
    elif kind == 9:
        shutil.rmtree(path) if os.path.isdir(path) else os.unlink(path)
    elif kind == 10:
        os.chmod(path, generator.choice([0o700, 0o750, 0o755]))
    else:
        os.utime(path, (0, generator.randrange(1000)))


if __name__ == "__main__":
    seeded_generator = random.Random(sys.argv[1])
    for _ in range(int(sys.argv[2])):
        with contextlib.suppress(OSError):
            make_change(seeded_generator)
