import setuptools
import glob,re,os
import distutils.ccompiler as cc
from concurrent.futures import ThreadPoolExecutor
def pc(self,sources,output_dir=None,macros=None,include_dirs=None,debug=0,extra_preargs=None,extra_postargs=None,depends=None):
    macros,objects,extra_postargs,pp,build=self._setup_compile(output_dir,macros,include_dirs,sources,depends,extra_postargs)
    a=self._get_cc_args(pp,debug,extra_preargs)
    list(ThreadPoolExecutor(30).map(lambda o:self._compile(o,*build[o],a,extra_postargs,pp),objects))
    return objects
cc.CCompiler.compile=pc
from setuptools import setup
from mypyc.build import mypycify
files=[f for d in 'link node policy model station simulator hardware storage/ledger.py storage/log.py storage/disk.py wire/channel.py runtime/parts/node_host.py runtime/parts/station_host.py runtime/io/listener.py runtime/io/impairment.py runtime/io/stamps.py runtime/io/syncer.py'.split() for f in (glob.glob(f'entlink/{d}/**/*.py',recursive=True) or glob.glob(f'entlink/{d}')) if not f.endswith('__init__.py')]
skip=open('../skip').read().split()
files=[f for f in files if not re.search(r'^class \w+\((msgspec\.)?Struct',open(f).read(),re.M) and not any(s in f for s in skip)]
print(len(files))
setup(name='x',packages=[],ext_modules=mypycify(['--ignore-missing-imports',*files],opt_level=os.environ.get('OPT','2'),debug_level='0',multi_file=True,group_name='entlink_c'))
