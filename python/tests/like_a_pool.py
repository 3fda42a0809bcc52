"""Draws programs from ordinary ingredients, each of which prints the same under a run as under a process pool."""

import random
import textwrap

#: Each has what the script defines, and a step that prints what its calls have seen. `each` makes six calls.
INGREDIENTS = {
    "folder": (
        "def read(): return open('rows').read()",
        "os.chdir(root / draw.choice(['monday', 'tuesday'])); show(each(read))",
    ),
    "a call that moves": (
        "def read_and_move(): return open('rows').read(), os.chdir('/') if IS_RUN else None",
        "show(each(read_and_move))",
    ),
    "path": (
        "def plug(): return __import__('plugin').NAME",
        "sys.path.append(str(root / 'plugins')); show(each(plug))",
    ),
    "command line": (
        "def arguments(): return sys.argv[3:], config.DAY, os.path.basename(sys.argv[0])",
        "show(each(arguments))",
    ),
    "flags": ("def flags(): return sys.flags.optimize, sys.warnoptions", "show(each(flags))"),
    "variables": (
        "def variables(): return {k: v for k, v in os.environ.items() if k.startswith(('MUSTER', 'PYTHON', 'SHOP'))}",
        "os.environ.pop(f'SHOP_{draw.randrange(2)}', 0); os.environ[f'SHOP_{draw.randrange(2)}'] = str(draw.random())\n"
        "show(each(variables))",
    ),
    "libraries' generators": (
        """
        from random import random as uniform
        from numpy.random import normal
        def sample(): return uniform(), normal()
        """,
        "show([len(set(column)) > 1 for column in zip(*each(sample))])",
    ),
    "the script's generators": (
        """
        own, numpys = random.Random(1), numpy.random.default_rng(1)
        def own_sample(): return own.random(), numpys.random()
        """,
        "show([len(set(column)) > 1 for column in zip(*each(own_sample))], each(random.Random.random, own))",
    ),
    "a lazy class": (
        """
        class Table:
            loaded = False
            @classmethod
            def get(cls):
                if not cls.loaded:
                    cls.rows['oak'], cls.loaded = 5, True
                return cls.rows.get('oak')
        class Prices(Table):
            rows = {}
        """,
        "show(each(Prices.get))",
    ),
    "keys of the script's class": (
        """
        @dataclasses.dataclass(frozen=True)
        class Product:
            name: str
            def price(self): return PRICES.get(self), dataclasses.fields(self)[0].default is dataclasses.MISSING
        PRICES = {Product('oak'): 5}
        """,
        "show(each(Product.price, Product('oak')))",
    ),
    "arrays": (
        """
        def total(client=None):
            with client or muster.Client(namespace=NAMESPACE) as client:
                return (client.value('votes').get() * 2).tolist()
        def lent_total():
            return total(muster.worker.client() if IS_RUN else None)
        """,
        "run.client.value('votes').set(numpy.array([1, 2]))\n"
        "show([each(*call) for call in draw.sample([(total,), (total, run.client), (lent_total,)], 3)])",
    ),
    "a module's own state": (
        "def model(): return config.model(), billing.connection(), config.start('log')",
        "model(); show(each(model))",
    ),
    "decimals": (
        "def rounded(): return str(decimal.Decimal('2.5').quantize(1)), str(decimal.Decimal(1) / 3)",
        "decimal.getcontext().rounding = decimal.ROUND_HALF_UP; decimal.getcontext().prec = draw.randrange(3, 9)\n"
        "show(each(rounded))",
    ),
    "deaths": ("", "IS_RUN and os.kill(run.executor.submit(os.getpid).result(), 9)"),
}

FILES = {
    "monday/rows": "Monday's",
    "tuesday/rows": "Tuesday's",
    "plugins/plugin.py": "NAME = 'plugin'",
    "billing.py": """
import config, threading
def connect():
    config.CONNECTION, config.IS_CONNECTED = threading.Lock(), True
def connection():
    config.IS_CONNECTED or connect()
    return config.CONNECTION.locked()
""",
    "config.py": """
import argparse, threading
parser = argparse.ArgumentParser()
parser.add_argument("--day", default="today")
DAY, LOADED, _lock = parser.parse_known_args()[0].day, False, None
CONNECTION, IS_CONNECTED = None, False
STARTED, _local = set(), threading.local()
def start(name):
    if name not in STARTED:
        STARTED.add(name)
        _local.name = name
    return _local.name
def model():
    global LOADED, _lock
    if not LOADED:
        LOADED, _lock = True, threading.Lock()
    return _lock.locked()
""",
}

_OPENING = """
import dataclasses, decimal, multiprocessing, os, pathlib, random, sys, numpy, muster, muster.worker, config, billing
from concurrent.futures import ProcessPoolExecutor
IS_RUN, root = sys.argv[1] == "run", pathlib.Path(__file__).parent
os.chdir(root / "monday")
run = muster.Run(sys.argv[2], workers=2 if IS_RUN else 0)
NAMESPACE, show = run.namespace.token, print

def each(*call):
    '''A pool's workers have what the program had when they were forked, so each step has a new pool.'''
    executor = run.executor if IS_RUN else ProcessPoolExecutor(2, multiprocessing.get_context("fork"))
    results = [future.result(60) for future in [executor.submit(*call) for _ in range(6)]]
    IS_RUN or executor.shutdown()
    return [sorted(result.items()) if isinstance(result, dict) else result for result in results]
"""


def program(seed):
    """Every ingredient comes twice, in a drawn order. The program never closes its run."""
    steps = random.Random(seed).sample(2 * list(INGREDIENTS), 2 * len(INGREDIENTS))
    definitions = [textwrap.dedent(definition) for definition, _ in INGREDIENTS.values()]
    body = [f"show({name!r})\n{INGREDIENTS[name][1]}" for name in steps]
    last = "(run.executor if IS_RUN else ProcessPoolExecutor(1)).submit(os.system, 'sleep 0.3; echo last')"
    return "\n".join([_OPENING, *definitions, f"draw = random.Random({seed})", *body, last])
